# An erasure in unpadded Base64 passed and missed its households

**Found by** an independent test of the fixes to erasures.

**How it showed.** A list in unpadded Base64, with one ID that the cluster had, exited with 0 and erased nobody else.

**Cause.** Only padded Base64 counted as a digest, and only its hexadecimal form was looked up.

**Fix.** An erasure looks up every other form: hexadecimal, and both alphabets with and without padding. A random ID may pass for unpadded Base64, but then none of its other forms has pairs.

**Cost.** Up to five look-ups for a digest, in place of two.

**Test.** `ErasuresTest.paddingAndTheAlphabetOfBase64MakeOtherEncodingsToo`.
