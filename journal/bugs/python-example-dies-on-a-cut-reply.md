# The Python example died on a reply that was cut short

**Found by** an independent test of the clients and connectors.

**How it showed.** A break in a reply's headers gave `JSONDecodeError`, though the batch was saved. One in the body of a 412 gave `IncompleteRead`.

**Cause.** Python takes cut headers for a reply with no body. A refusal's body was read inside the handler of errors, where nothing caught a second one.

**Fix.** One function reads any reply whole, and a failure in it counts as a lost connection. A `Retry-After` that is no number counts as one second.

**Cost.** A proxy's refusal in HTML is retried for two minutes before it is raised.

**Test.** `PythonClientIT` cuts an answer and two refusals at every byte.
