# After one failed sync, the built-in database confirmed writes on a log with a hole

**Found by** a tester of the operator's tools, with ext4 on a thin volume whose pool was full for half a second.

**How it showed.** One insert rightly got `08007`. The replica opened again by itself and confirmed 100 more. After a clean reboot it refused to start, since its log was damaged, and `rebuild` failed too. Three replicas on one volume all ended so.

**Cause.** Linux reports a failed write-back once, and keeps the pages in its cache as if they were written. At the reopening, `LogRepair` read the entry from that cache and found it whole. Its sync then had nothing to write, and succeeded. We had taken a second sync to be a second try.

**Fix.** The log's last file is written again and synced before it is checked, at every opening. A new process cannot know of an earlier one's failure, so this does not depend on having seen one.

| Option | |
|---|---|
| Exit at a failed sync | The cache outlives the process, so a restart reads the same pages. |
| Copy the file and rename the copy | It needs room, on a disk that may have just been full. |
| Read past the cache | Not every file system takes direct reads. |
| **Write the same bytes in place** | Built. A torn write of equal bytes changes nothing. |

**The same mistake elsewhere.** `Transfers` syncs the files of an arriving snapshot in the background, and tried a failed one again at the next call. It now goes on failing for that file, so the snapshot is not installed. We found this by reading, and did not show it on a disk. The mirror's log is not written again, since its rows can be copied anew.

**Cost.** Each opening writes one file of the log again. We did not time it.

**Tests.** The tester's case lost all 100 writes before, and none after. It needs root and a loop device, so the suite has only `LogRepairTest.theLastFileIsWrittenAgainBeforeItIsTrusted` and `CatchingUpTest.aTransferThatFailedToSyncIsNeverTakenForSynced`. Both failed before.
