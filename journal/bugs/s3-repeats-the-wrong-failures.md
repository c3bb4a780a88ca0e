# A load from S3 gave up on a wrong clock, and waited on a bad certificate

**How it showed.** With a clock 20 minutes ahead, an object was said to be missing. With an untrusted certificate, the command was silent for two minutes.

**Cause.** A load gives the library one attempt and repeats requests itself. It took every 403 as final, though the library had just set its clock by it, and every failure with no answer as passing.

**Fix.** `Patience.isFinal` asks the library whether a refusal was for the clock, and ends at a bad certificate. The look-up of an object uses the same rule.

**Tests.** `BrokenS3Test.aRefusalForAWrongClockIsNotFinal` and `PatienceTest`.
