# X6: the agent wrote to a buffer file of another user

- **Found by:** A model that tested the guards and wrote none of the code.
- **Symptom:** Unredacted spans were in a file with another owner and mode 0666.
- **Cause:** Only the default `--buffer-dir` was checked.
- **Fix:** The buffer, queue and spill directories and the mapped files must belong to the agent's user or root. A wider file mode is reset to 0600, since a volume's `fsGroup` sets one.
- **Test:** `TestOpenRefusesFilesOfAnotherUser`, which needs root.
- **Cost:** A user who creates the directory first keeps the agent from starting until it is deleted.
