# The commands for loading said too little, or the wrong thing

| how it showed | cause and fix | test |
|---|---|---|
| `load` said that a snapshot held an erased household's pair. | Only the shards know who was erased, and they drop the pair later. The message makes that exception. | `CommandsTest.loadSendsBatchesAndNamesTheSnapshot` |
| `delete` and `--replace-prefix` did not say what they emptied. | The first now gives what each prefix held, and the second names the largest segments. | `CommandsTest.deleteSplitsWhatIsTooMuchAndSaysSo`, `ReplacerTest` |
| With an Arabic locale, some numbers had other digits. | `%d` follows the default locale. The program sets that once, for all categories, since `PrintWriter` ignores the one for formats. A library may not, so the client uses no `%d` without a locale. | `MainTest`, `MessagesTest` |
| A host with an underscore, and `gs://`, were refused without the cause. | Java's `URI` gives no such host, and the address was taken for a path. Each is named. | `MessagesTest`, `CommandsTest.anAddressThatCannotBeUsedIsRefusedWithItsCause` |
