# C13: an endpoint with the bucket's name half worked

- **Found by:** a reading of the code against its libraries, and then an independent test of connectors.
- **How it showed:** Blocks were stored under a stray prefix, and evicted. Once the endpoint was corrected, they were missing.
- **Cause:** The library puts the bucket in the path, and the server had already taken it from the host.
- **Fix:** A host that begins with `BUCKET.s3` is refused, and the error gives the URL under which earlier objects are found. Other forms of a bucket's host still pass, since they cannot be told from a server that shares its bucket's name.
- **Cost:** A node with such an endpoint does not start until its settings are changed.
- **Test:** `an_endpoint_that_names_the_bucket_is_refused`.

The refusal knows only hosts that begin with `BUCKET.s3`, since `minio.example.com` may well have a bucket `minio`. So a member also evicts nothing until a listing has shown what it stored, and has an alarm meanwhile. The test is `nothing_is_evicted_to_a_store_that_lists_nothing_or_garbles_all_and_the_alarm_says_which`.
