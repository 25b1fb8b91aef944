# `backup verify` read the cell count of `init` as a list of cells

**Found by** an independent tester of the operator's tools (`verify-reads-cells-setting`).

**Symptom.** With `cells: 4` in the configuration file, the command verified only cell-004, and exited 0 although three cells had no backup.

**Cause.** A shared setting applies to every flag of its name, and this flag has another meaning. So has `--replicas` of `verify check`.

**Fix.** Both flags ignore variables and files. **Test:** `TestSharedSettingSelectsNothingInAnotherCommand` checks every command.
