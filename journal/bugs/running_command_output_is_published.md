# The mount commits the partial output of a running script while that redirects one of its commands

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the fixes of the mount and the gateway.
- **Symptom:** A program starts a shell script with a file as its standard output, and closes its own descriptor, as
  `setsid -f sh script >file` does. While the script runs `command >/dev/null`, the empty or partial file replaces the
  old content in the pool. So does `exec 3>file; (sleep 3; echo new >&3) & exec 3>&-`. Release 91f9ec8 passes the test.
- **Cause:** [The detection of closes without a write](close_without_write_is_not_detected.md) calls
  `find_redirected_process()`, which reads only descriptors 1 and 2. The shell has saved the file as descriptor 10.
- **Fix:** That detection is removed.
- **Cost:** The bug that it had fixed is open again.
- **Test:**
  `tests/system/regressions/maintenance/test_unfinished_rewrites.py::test_script_output_is_not_committed_during_an_inner_redirection`
