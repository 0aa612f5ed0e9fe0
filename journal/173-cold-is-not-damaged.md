# 173. Cold is not damaged

## The problem
Amazon answers a GET of an archived object with 403 [`InvalidObjectState`](https://docs.aws.amazon.com/botocore/latest/reference/services/s3/client/exceptions/InvalidObjectState.html), and still lists it.
A check took any object that a working store would not give out for damaged. With a mock, each check uploaded the replica's cold files again. In the store, the crawl was called damaged.

## The rule
A refusal says nothing about an object's bytes. So a cold object, or one that a policy or a KMS key withholds, is judged by its listed size alone. Only an error of the store itself, such as a bad sector gives, still counts as damage.

We considered comparing the checksum that S3 keeps. Our own checksums cover pieces of an object, older uploads have no checksum in S3, and that checksum is a stored number which no reading confirms. So the check would cost a request and find nothing more.

A cold index hides the objects that only it names. The check passes over those, as it does behind a damaged index. To fail there would stop the round through all crawls at the first cold one.

## Checksums on uploads
A bucket with Object Lock refuses an upload without `Content-MD5` or `x-amz-checksum-*`.

| option | cost |
|---|---|
| `Content-MD5` | a second hash over every upload |
| a trailing checksum | a framing of the body that older gateways need not know |
| `x-amz-checksum-sha256` (chosen) | none, since the signature needs that hash already |

An upload of over 16 MiB without TLS is signed as it is sent, so that sealing reads its pages once. It has a checksum only if it goes to the replica.

`scripts/minio.sh go test ./internal/store` passes, and so do the same tests on Debian 12's Ceph. They include a bucket with Object Lock, and an upload in parts. Cold storage was tried only with mocks, and nothing was run at Amazon.
