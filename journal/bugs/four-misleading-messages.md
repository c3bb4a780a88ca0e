# Four small faults in messages

**Found by** independent tests of the clients and of the core. None changes data or an answer.

- `SIGTERM` inside a call of Kafka's library ended the consumer with a `SystemError` traceback, once. **Fixed:** the library wraps an exit that is raised in its callback, so the consumer unwraps it. `KafkaConsumerIT.aSignalInsideKafkasLibraryEndsItQuietly` tests that.
- A reply of S3 that is cut in its `Last-Modified` header makes a successful load print the library's stack trace, in four loads of four. **Fixed:** the request is repeated anyway, so that logger's warnings are off. `BrokenS3Test.aHeaderThatIsCutPrintsNoStackTrace` tests that.
- The page said that the other file "cannot be compared" when the shown plan's own target had been deleted, once. It has been [fixed](page-misleads-about-saved-plans-and-estimates.md).
- A revocation that was repeated 65 minutes later, after its key was forgotten, got 404, where other changes got 410 or 412. It has been [fixed](a-forgotten-revocation-gets-404.md).
