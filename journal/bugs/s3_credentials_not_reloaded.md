# A rotated key in the AWS credentials file was never read

`contracts/s3_credentials_not_reloaded`. **Found by:** An independent model tester, on fc25118.

**Symptom.** After the rotation, no segment was written until a restart.

**Cause.** The SDK treats a file's key as static.

**Fix.** If the default chain gives a static key, it is loaded again before a request, at most once a second. A file
without a key keeps the last one.

**Cost.** One read of the AWS files each second while requests are made.

**Test.** `TestRotatedKeyInTheCredentialsFileIsUsed` fails without the fix. The script passes.
