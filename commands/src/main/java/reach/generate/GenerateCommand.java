package reach.generate;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.concurrent.Callable;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/// `reach generate`.
@Command(name = "generate", description = "Writes synthetic pairs as CSV.")
public final class GenerateCommand implements Callable<Integer> {
  private static final int CHUNK_ROWS = 100_000;
  private static final int CHUNKS_AHEAD = 8;

  @Mixin private DataOptions options;

  @Option(
      names = "--part",
      paramLabel = "i/n",
      converter = Part.Converter.class,
      defaultValue = "0/1",
      description = "Write only this share, for i from 0 to n-1.")
  private Part part;

  @Option(
      names = {"-o", "--out"},
      paramLabel = "FILE",
      description = "The file to write. Default: standard output.")
  private @Nullable Path file;

  @Override
  public Integer call() throws IOException {
    Recipe recipe = options.recipe(/* bandsByDefault= */ false);
    Generator data = recipe.generator();
    Chunks chunks = data.chunks(recipe.order(), CHUNK_ROWS);
    if (file == null) {
      // Unlike System.out, this reports a closed pipe.
      write(data, chunks, new FileOutputStream(FileDescriptor.out));
    } else {
      try (OutputStream out = Files.newOutputStream(file)) {
        write(data, chunks, out);
      }
    }
    return 0;
  }

  private void write(Generator data, Chunks chunks, OutputStream out) throws IOException {
    out.write(CsvBuffer.HEADER.getBytes(StandardCharsets.US_ASCII));
    Iterator<byte[]> texts =
        LongStream.iterate(part.index(), chunk -> chunk < chunks.count(), c -> c + part.count())
            .boxed()
            .gather(Gatherers.mapConcurrent(CHUNKS_AHEAD, chunk -> text(data, chunks, chunk)))
            .iterator();
    while (texts.hasNext()) {
      out.write(texts.next());
    }
  }

  private static byte[] text(Generator data, Chunks chunks, long chunk) {
    CsvBuffer csv = new CsvBuffer(data);
    chunks.write(chunk, csv);
    return csv.toBytes();
  }
}
