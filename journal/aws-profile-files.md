# Who parses the AWS profile files

`src/s3/client/aws_profiles.cc` has a 40-line INI parser, although aws-c-sdkutils is linked and has
one. The manual promises any syntax that the AWS CLI accepts, and an error that names the file and line.

Each row is one credentials file, given to `aws_profile_collection_new_from_buffer`:

| File | The library's result |
|---|---|
| Plain; CRLF | Correct |
| A byte order mark; an indented first key | Rejected, with no line number |
| An upper-case key; `key: value`; a key in `[DEFAULT]` | The key is skipped, with no error |
| A profile name with a space; with an accent | The profile is skipped, with no error |

A skipped key is the worst result: the chain then selects its next source, which is another identity.

| Option | Result |
|---|---|
| The library alone | Misreads or rejects 7 of the 9 files. |
| Normalize the lines, then the library | Needs the same tokenizer, since an indented line is a key, a nested key or a continuation. |
| Our parser, and a canonical file for the library's providers (chosen) | Reads all 9. |

The library also cannot list a file's profiles or change a property. The canonical file needs both, to
give every `source_profile` the region, and every `credential_process` a timeout.
