# Four small faults in messages, each left open

**Found by** independent tests of the clients and of the core. None changes data or an answer. None has had a try at a fix, or has a test.

- `SIGTERM` inside a call of Kafka's library ended the consumer with a `SystemError` traceback, once.
- A reply of S3 that is cut in its `Last-Modified` header makes a successful load print the library's stack trace, in four loads of four.
- The page said that the other file "cannot be compared" when the shown plan's own target had been deleted, once.
- A revocation that was repeated 65 minutes later, after its key was forgotten, got 404, where other changes got 410 or 412.
