# With `--mount-user`, any local user can `stat` the mount's cached entries

Severity: security. Status: fixed.

- **Found by:** a model-run review of the design against libfuse's documentation.
- **Symptom:** After the permitted user has used a path, another user's `stat` of it returns its size and time.
- **Cause:** The mount has `allow_other` and checks the user of each request, but the kernel answers from its cache without one.
- **Fix:** If every directory above the mount can be searched by other users, the entries of the root are not cached, so each path
  starts with a request that checks the user. Otherwise those directories already keep other users out, and nothing changes.
  `default_permissions` was rejected: it admits one owner, enforces modes, and suppresses the `access` request that reports a
  `chdir`. So was a mount for only the named user, which excludes root.
- **Cost:** In the first case, one lookup for each path; the member logs `mount_cache_restricted`. None in the second, or without
  `--mount-user`, as in the packaged service.
- **Test:** `tests/system/test_mount_users.py::test_other_user_cannot_stat_a_cached_entry`
