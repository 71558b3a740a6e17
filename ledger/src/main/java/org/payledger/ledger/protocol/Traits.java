package org.payledger.ledger.protocol;

/**
 * What the rules for all commands and all queries must know of each. No switch here has a default, so a new command or query does not
 * compile until it has been given its traits. Every command is logged, and its reply confirmed.
 */
public final class Traits {
    /** How fresh a shard's time must be for a query. Each level includes the one before. */
    public enum Freshness {
        /** The passing of time changes nothing in the reply. */
        TIMELESS,
        /** The reply may show a hold, so a shard that has any must have logged an entry within a second. */
        RECENT,
        /** The reply depends on the UTC day, so the shard must have logged an entry today. */
        TODAY
    }

    private Traits() {}

    /** Whether it may record a caller's request or a processor's notice, and so waits while the shard's date is unconfirmed. */
    public static boolean waitsForDate(Command command) {
        return switch (command) {
            case Command.ReserveKey _,Command.Execute _,Command.Renew _,Command.Redirect _,Command.Create _ -> true;
            case Command.Deliver _,Command.DeliverByKey _,Command.Notify _,Command.NotifyKey _ -> true;
            case Command.DeliverAll _,Command.Brief _ -> true;
            case Command.CheckKey _,Command.SettleKey _,Command.ReviewParked _ -> true;
            case Command.FileCharge file -> !file.notices().isEmpty();
            // A revocation cannot wait, so an act is logged with the clocks' date.
            case Command.Log _,Command.CloseAndLog _,Command.SetRegister _ -> false;
            case Command.NotifyUnknown _,Command.Flag _,Command.Unpark _,Command.Park _,Command.ForgetParked _ -> false;
            case Command.Refer _,Command.ForgetReferral _,Command.Withdraw _,Command.Join _,Command.Gather _ -> false;
            case Command.GatherSales _,Command.Ask _,Command.Repay _,Command.Retire _ -> false;
            case Command.SettleSubAccount _,Command.Rest _,Command.Tick _,Command.Expire _ -> false;
            case Command.ReportElapsedTime _,Command.FlagOverdue _,Command.Remember _,Command.StepBackfill _ -> false;
            case Command.EndBackfill _,Command.ForgetKeys _,Command.CloseCase _,Command.BeginMove _ -> false;
            case Command.Bundle _,Command.ForgetClaim _ -> false;
            case Command.Pack _,Command.Expect _,Command.Unpack _,Command.Accept _,Command.ResumeMove _ -> false;
            case Command.Own _,Command.EndMove _,Command.Disown _,Command.Remind _,Command.Rejoin _ -> false;
            case Command.Unopen _,Command.Invite _,Command.Open _,Command.Fence _,Command.Dated _ -> false;
            case Command.Pass _,Command.Restate _,Command.Adopt _,Command.RebuildReservations _ -> false;
            case Command.Forced _,Command.NoteForcings _,Command.IndexOldRecords _ -> false;
            case Command.PassOverOldRecords _,Command.ReviewRefunds _,Command.KeepTurnover _,Command.Freeze _ -> false;
            case Command.ThawWatched _,Command.Evict _,Command.Relocate _,Command.Thaw _,Command.PackUses _ -> false;
        };
    }

    public static Freshness freshnessOf(Query query) {
        return switch (query) {
            case Query.GetRegister _,Query.Doubts _ -> Freshness.TIMELESS;
            case Query.HomeAndSales _ -> Freshness.TODAY;
            case Query.HomeOf _,Query.SealAt _,Query.PartOf _,Query.PartAndSales _ -> Freshness.RECENT;
            case Query.OutlineOf _,Query.SharesOf _,Query.BalanceAt _,Query.Homes _,Query.Entries _ -> Freshness.RECENT;
            case Query.EarlierEntries _,Query.Records _,Query.Find _,Query.FindSmall _ -> Freshness.RECENT;
            case Query.Timeline _,Query.FindKey _,Query.ReservationOf _,Query.Recount _ -> Freshness.RECENT;
            case Query.Status _,Query.Cases _,Query.Debtors _,Query.IdleParts _,Query.ParkedKeys _ -> Freshness.RECENT;
            case Query.ParkedNotices _,Query.Referrals _,Query.Overdue _,Query.Backfill _ -> Freshness.RECENT;
            case Query.Reservations _,Query.Packed _,Query.Leaving _,Query.Horizon _,Query.Ties _ -> Freshness.RECENT;
            case Query.Moves _,Query.FormerHomes _,Query.MilestonesOf _,Query.NextToDiscard _ -> Freshness.RECENT;
            case Query.RivalRows _,Query.ImpliedReservations _,Query.RivalResults _,Query.Indexed _ -> Freshness.RECENT;
            case Query.Summing _,Query.UnindexedRecords _,Query.ChargeIndex _,Query.ChargeFile _ -> Freshness.RECENT;
            case Query.Evictable _,Query.Aided _,Query.ListedUse _,Query.WaitingCharges _ -> Freshness.RECENT;
            case Query.OpenClaims _ -> Freshness.RECENT;
        };
    }

    /**
     * Whether a follower must confirm the reply. Such a query must have the same answer on every replica with the same clock. A recount is
     * itself a check. The other two exceptions show what the shard writes with its entries, which the digests cover.
     */
    public static boolean isConfirmed(Query query) {
        return switch (query) {
            case Query.Aided aided -> isConfirmed(aided.inner());
            case Query.HomeOf _,Query.PartOf _,Query.OutlineOf _,Query.SharesOf _,Query.BalanceAt _ -> true;
            case Query.Homes _,Query.Find _,Query.FindSmall _,Query.FindKey _,Query.ReservationOf _ -> true;
            case Query.Timeline _,Query.SealAt _,Query.Indexed _,Query.Summing _,Query.ChargeIndex _ -> true;
            case Query.ChargeFile _,Query.ListedUse _,Query.Entries _,Query.EarlierEntries _,Query.Records _ -> true;
            case Query.Cases _,Query.GetRegister _,Query.HomeAndSales _,Query.PartAndSales _ -> true;
            case Query.Reservations _,Query.Packed _,Query.FormerHomes _,Query.ParkedNotices _ -> true;
            case Query.Debtors _,Query.IdleParts _,Query.ParkedKeys _ -> true;
            case Query.Referrals _,Query.Overdue _,Query.Backfill _,Query.OpenClaims _ -> true;
            case Query.Horizon _,Query.Ties _,Query.Moves _,Query.MilestonesOf _,Query.NextToDiscard _ -> true;
            case Query.RivalRows _,Query.Doubts _,Query.ImpliedReservations _,Query.RivalResults _ -> true;
            case Query.UnindexedRecords _,Query.Evictable _,Query.WaitingCharges _ -> true;
            case Query.Recount _,Query.Leaving _,Query.Status _ -> false;
        };
    }
}
