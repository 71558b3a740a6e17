package org.payledger.consensus.jraft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.payledger.consensus.log.Configuration;
import org.payledger.consensus.log.Member;

/** Node 1 leads, and time is in milliseconds. A reply names the message that it answers, in its last index. */
class DispatchTest implements Dispatch.Surroundings {
    private static final long MILLI = 1_000_000;

    private record Sent(int node, AppendEntriesRequest request, CompletableFuture<Message> reply) {}

    private record Alarm(long atNanos, Runnable task) {}

    private final List<Sent> sent = new ArrayList<>();
    private final PriorityQueue<Alarm> alarms = new PriorityQueue<>(Comparator.comparingLong(Alarm::atNanos));
    private Dispatch dispatch = new Dispatch(this, 40 * MILLI, true);
    private int voters = 3;
    private long term = 1;
    private long nanos;
    private long index;

    @Test
    void aSpareGetsSeveralEntriesInOneMessageAndNobodyGetsAHeartbeat() {
        begin();
        var heartbeats = List.of(ask(2), ask(3));
        for (int i = 0; i < 5; i++) {
            append(2, 3);
            pass(1);
            agree(2);
            pass(4);
        }
        assertThat(unanswered(3)).isEmpty();
        assertThat(heartbeats.getFirst()).isCompleted();
        pass(5);
        assertThat(unanswered(3)).singleElement().satisfies(merged -> {
            assertThat(merged.getPrevLogIndex()).isEqualTo(1);
            assertThat(merged.getEntriesCount()).isEqualTo(5);
            assertThat(merged.getCommittedIndex()).isEqualTo(5);
            assertThat(merged.getData().toStringUtf8()).isEqualTo("23456");
        });
        agree(3);
        assertThat(heartbeats.getLast()).isCompleted();
        assertThat(sent).noneMatch(one -> Dispatch.isQuestion(one.request()));
    }

    @Test
    void aSpareTakesThePlaceOfAFollowerThatIsLate() {
        begin();
        append(2, 3);
        pass(3);
        assertThat(unanswered(3)).isEmpty();
        pass(1);
        assertThat(unanswered(3)).hasSize(1);
        agree(3);
        agree(2);
        append(2, 3);
        assertThat(unanswered(3)).hasSize(1);
        assertThat(unanswered(2)).isEmpty();
    }

    @Test
    void aRoundGoesToASpareOnlyWhenItIsLate() {
        begin();
        var round = new CompletableFuture<>();
        round(round);
        agree(2);
        round.complete(true);
        pass(10);
        assertThat(unanswered(3)).isEmpty();
        round(new CompletableFuture<>());
        pass(4);
        assertThat(unanswered(3)).hasSize(1);
    }

    @Test
    void aHeartbeatDoesNotWaitForAFollowersDisk() {
        begin();
        var heartbeat = ask(2);
        append(2);
        pass(40);
        assertThat(unanswered(2)).extracting(Dispatch::isQuestion).containsExactly(false, true);
        answer(sent.size() - 1, true);
        assertThat(heartbeat).isCompleted();
    }

    @Test
    void probesThatFailDoNotStandInForAHeartbeat() {
        begin();
        ask(2);
        for (int i = 0; i < 4; i++) {
            dispatch.submit(to(2).setData(ByteString.EMPTY).build(), null);
            answer(sent.size() - 1, false);
            pass(10);
        }
        assertThat(unanswered(2)).singleElement().matches(Dispatch::isQuestion);
    }

    @Test
    void aMajorityOfFiveAndAJoinerAreSentToAtOnce() {
        voters = 5;
        begin();
        append(6);
        agree(6);
        append(2, 3, 4, 5, 6);
        assertThat(IntStream.rangeClosed(2, 6).filter(node -> !unanswered(node).isEmpty())).containsExactly(2, 3, 6);
    }

    @Test
    void withoutThriftEveryFollowerIsSentToAtOnce() {
        dispatch = new Dispatch(this, 40 * MILLI, false);
        begin();
        append(2, 3);
        round(new CompletableFuture<>());
        assertThat(unanswered(2)).hasSize(2);
        assertThat(unanswered(3)).hasSize(2);
    }

    @Test
    void everyRequestIsAnsweredByALaterMessageOfItsTermToItsFollower() {
        record Made(int node, long term, int sentBefore, CompletableFuture<Message> reply) {}
        var random = new Random(1);
        List<Made> made = new ArrayList<>();
        for (int step = 0; step < 5000; step++) {
            int node = random.nextInt(2, 4);
            int before = sent.size();
            switch (random.nextInt(8)) {
                case 0 -> made.add(new Made(node, term, before, ask(node)));
                case 1 -> {
                    var round = new CompletableFuture<>();
                    made.add(new Made(node, term, before, dispatch.submit(to(node).build(), round)));
                    if (random.nextBoolean()) round.complete(true);
                }
                case 2 -> made.add(new Made(node, term, before, append(node, 5 - node)));
                case 3 -> pass(random.nextInt(4));
                case 4 -> term += random.nextInt(50) / 49;
                default -> {
                    if (before > 0) answer(Math.max(0, before - 1 - random.nextInt(4)), random.nextInt(10) > 0);
                }
            }
        }
        pass(40);
        IntStream.range(0, sent.size()).forEach(message -> answer(message, true));
        for (Made one : made) {
            assertThat(one.reply()).isCompleted();
            int message = (int) ((AppendEntriesResponse) one.reply().join()).getLastLogIndex();
            assertThat(message).isGreaterThanOrEqualTo(one.sentBefore());
            assertThat(sent.get(message).node()).isEqualTo(one.node());
            assertThat(sent.get(message).request().getTerm()).isEqualTo(one.term());
        }
    }

    /** Has every follower take a first entry in a millisecond. */
    private void begin() {
        append(IntStream.rangeClosed(2, voters).toArray());
        pass(1);
        IntStream.rangeClosed(2, voters).forEach(this::agree);
    }

    /** Gives the reply of the first of the nodes. */
    private CompletableFuture<Message> append(int... nodes) {
        var data = ByteString.copyFromUtf8(String.valueOf(index + 1));
        var entry = EntryMeta.newBuilder().setTerm(term).setType(EntryType.ENTRY_TYPE_DATA).setDataLen(data.size());
        var replies = IntStream.of(nodes)
                .mapToObj(node -> dispatch.submit(to(node).addEntries(entry).setData(data).build(), null)).toList();
        index++;
        return replies.getFirst();
    }

    private CompletableFuture<Message> ask(int node) {
        return dispatch.submit(to(node).build(), null);
    }

    private void round(CompletableFuture<?> round) {
        IntStream.rangeClosed(2, voters).forEach(node -> dispatch.submit(to(node).build(), round));
    }

    private AppendEntriesRequest.Builder to(int node) {
        return AppendEntriesRequest.newBuilder().setGroupId("group").setServerId("leader")
                .setPeerId(Peers.peer(new Member(node, 1)).toString()).setTerm(term).setPrevLogTerm(term)
                .setPrevLogIndex(index).setCommittedIndex(index);
    }

    private List<AppendEntriesRequest> unanswered(int node) {
        return sent.stream().filter(one -> one.node() == node && !one.reply().isDone()).map(Sent::request).toList();
    }

    private void agree(int node) {
        IntStream.range(0, sent.size()).filter(at -> sent.get(at).node() == node).forEach(at -> answer(at, true));
    }

    private void answer(int message, boolean success) {
        sent.get(message).reply().complete(AppendEntriesResponse.newBuilder()
                .setTerm(sent.get(message).request().getTerm()).setSuccess(success).setLastLogIndex(message).build());
    }

    private void pass(long millis) {
        long until = nanos + millis * MILLI;
        for (Alarm next; (next = alarms.peek()) != null && next.atNanos() <= until;) {
            alarms.remove();
            nanos = next.atNanos();
            next.task().run();
        }
        nanos = until;
    }

    @Override
    public long nanos() {
        return nanos;
    }

    @Override
    public void after(long delayNanos, Runnable task) {
        alarms.add(new Alarm(nanos + delayNanos, task));
    }

    @Override
    public void elsewhere(Runnable task) {
        after(0, task);
    }

    @Override
    public Configuration voters() {
        return Configuration.of(IntStream.rangeClosed(1, voters).mapToObj(node -> new Member(node, 1)).toList());
    }

    @Override
    public long durableIndex() {
        return index;
    }

    @Override
    public CompletableFuture<Message> send(int node, AppendEntriesRequest request) {
        sent.add(new Sent(node, request, new CompletableFuture<>()));
        return sent.getLast().reply();
    }
}
