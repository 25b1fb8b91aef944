# A list with spaces used only its first address

**Found by** an independent tester of clients (`endpoints-with-spaces`).

**Symptom.** With `endpoints: a, b, c`, a command failed once the first node was down. 2a452cb has it.

**Cause.** pflag keeps the spaces around an element, and a host name with a space passed the check of the address.

**Fix.** `trimListElements` trims every list flag after the settings are applied, which includes `--join` and `--hosts`. The gateway splits its `--endpoints`
at commas and spaces. The reproduction and its control pass.

**Cost.** None.

**Test.** `TestSpacesAroundTheElementsOfAListAreIgnored` failed without the fix.
