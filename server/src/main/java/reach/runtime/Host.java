package reach.runtime;

import io.micrometer.core.instrument.MeterRegistry;
import org.apache.commons.io.function.IOFunction;
import reach.cluster.KnownVoters;
import reach.cluster.NodeConfig;
import reach.rpc.Transport;

/// One node's settings and its means of acting on the world.
public record Host(
    NodeConfig config, Hedger hedger, MeterRegistry meters, Disk disk, KnownVoters voters) {
  public Host(
      NodeConfig config,
      Transport transport,
      MeterRegistry meters,
      Scheduler scheduler,
      Disk disk) {
    this(config, new Hedger(transport, scheduler, meters), meters, disk, new KnownVoters(config));
  }

  /// A host on the real clock and disk.
  public static Host of(NodeConfig config, Transport transport, MeterRegistry meters) {
    return new Host(config, transport, meters, new SystemScheduler(), new SystemDisk());
  }

  public Host with(Transport other) {
    return new Host(config, hedger.over(other), meters, disk, voters);
  }

  /// As last heard.
  public Deputies deputies() {
    return hedger.deputies(config).get();
  }

  public Transport transport() {
    return hedger.transport();
  }

  public Scheduler scheduler() {
    return hedger.scheduler();
  }

  /// Serves a method whose request and reply are both [Versioned].
  public <Q> void serve(String method, Class<Q> type, IOFunction<Q, Object> answer) {
    transport()
        .serve(
            method, (request, _) -> Versioned.write(answer.apply(Versioned.read(request, type))));
  }

  public String name() {
    return config.self().name();
  }
}
