# `AWS_CA_BUNDLE` was ignored

**Found by** an independent test of the clients and connectors.

**How it showed.** An S3 server with a private authority was refused, though Amazon's own tools reached it.

**Cause.** Amazon's Java library does not read that variable.

**Fix.** Each process trusts the file that its own variable names, beside Java's authorities. Trusting only the file would have broken those who use a Java trust store. Sending it to the nodes would have changed a format for what is a machine's own setting.

**Tests.** `HttpsTest.theClientOfS3TrustsTheAuthorityThatItsVariableNames`.
