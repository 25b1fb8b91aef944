# A list with spaces used only its first address

**Found by** an independent tester of clients (`endpoints-with-spaces`).

**Symptom.** With `endpoints: a, b, c`, a command failed once the first node was down. 2a452cb has it.

**Cause.** pflag keeps the spaces around an element, and a host name with a space passed the check of the address.

**Fix.** `trimAddresses` trims `--endpoints`, `--join` and `--hosts` after the settings are applied. The gateway splits its `--endpoints` at commas and
spaces. The reproduction and its control pass.

**Regression, fixed.** The first fix trimmed every list. A second tester showed that `--accounts 'acme '` then granted the account `acme`
(`certificate-account-trimmed`).

**Cost.** None.

**Tests.** `TestSpacesAroundAddressesAreIgnored` failed without the fix, and `TestAccountOfACertificateKeepsItsSpaces` with the first one.
