package reach.manifest.machine;

import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reach.base.Reason;
import reach.base.Refusal;

/// Finds the nulls that JSON lets into records, so that the leader refuses such a command before it
/// logs it. Once logged, a command that threw would stop every voter, and again at each restart.
final class Nulls {
  private record Field(Method accessor, boolean optional) {}

  private static final ClassValue<List<Field>> FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          return Arrays.stream(type.getRecordComponents()).map(Nulls::field).toList();
        }
      };

  private Nulls() {}

  /// Refuses as `MALFORMED` a null at any depth, unless its component is [Nullable].
  static void refuse(@Nullable Object value, String name) {
    switch (value) {
      case null -> throw new Refusal(Reason.MALFORMED, "a command lacks its " + name);
      case List<?> items -> items.forEach(item -> refuse(item, name));
      case Record record -> FIELDS.get(record.getClass()).forEach(field -> check(record, field));
      default -> {}
    }
  }

  private static void check(Record record, Field field) {
    try {
      Object value = field.accessor().invoke(record);
      if (value != null || !field.optional()) {
        refuse(value, field.accessor().getName());
      }
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(field.accessor() + " must be public", e);
    }
  }

  private static Field field(RecordComponent component) {
    boolean optional = component.getAnnotatedType().isAnnotationPresent(Nullable.class);
    return new Field(component.getAccessor(), optional);
  }
}
