/// What a row means in any format: which columns hold IDs, how lists split, and which IDs are
/// refused.
///
/// Columns' names match whatever their case, spaces, `_`, `-` and `.`. A column or nested field may
/// remove or end pairs if it has a name such as `is_deleted`, a value such as `Opted Out`, the
/// letters `I`, `U` and `D`, or is a false `consent`. Any other is ignored, such as `homeowner`, a
/// `flight_type` of `D` and `I`, or an event called `remove_from_cart`.
///
/// A list has `|`, `;`, `,` or Hive's U+0002 between its segments, the same in all parts of an
/// export. It may be in brackets, as JSON, Python, DuckDB or PostgreSQL write it. An empty or null
/// list adds nothing. A cell such as `Autos, Luxury` or `7101;7102` needs `--list-separator`, and a
/// character that no ID has keeps it whole. An item that shows a cut or a removal, such as
/// `...(41)` or `7101:-1`, is refused.
///
/// In Delta's change feed a commit's own rows may be in any order, and a pair that it both removes
/// and adds stays. Without `_commit_version`, a load that both adds and removes a pair is refused,
/// and each `update_preimage` must come just before its postimage.
@NullMarked
package reach.load.row;

import org.jspecify.annotations.NullMarked;
