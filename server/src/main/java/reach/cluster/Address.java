package reach.cluster;

/// Where a node listens.
///
/// @param node the only node that may answer calls there, since another can take its place; empty
///   if any may
public record Address(String host, int port, String node) {
  public Address(String host, int port) {
    this(host, port, "");
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }
}
