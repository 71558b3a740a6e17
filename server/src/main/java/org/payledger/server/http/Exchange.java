package org.payledger.server.http;

import io.netty.channel.EventLoop;
import java.net.InetAddress;
import java.util.Arrays;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.server.fairness.Share;

/** One request on a connection, or one call in its stream, from its head until its answer is written. */
final class Exchange implements Request, Admission.Waiter, BiConsumer<Response, @Nullable Throwable> {
    /** What the answer to a connection's first read is taken to weigh. */
    static final int FIRST_READ_BYTES = 16 << 10;
    /** The {@link #callId} of a call whose id could not be read. */
    static final long NO_ID = -1;
    /** About the size at which a shard ends a page. */
    private static final int PAGE_BYTES = 512 << 10;
    /** A sixth of the largest stored record. Even if all are that large, what a lane has room for fits in the heap. */
    private static final int RECORD_BYTES = 8 << 10;
    /** The work and memory that any request takes, whatever its size. */
    private static final int OVERHEAD_BYTES = 768;
    /** A body is held, parsed and sent on, and its answer repeats it. */
    static final int BODY_WEIGHT = 4;
    /** Up to this size a body's array grows faster, so that most batches are copied only once. */
    private static final int USUAL_BATCH_BYTES = 256 << 10;
    private static final byte[] EMPTY = {};
    /** A caller that has stopped sending may still be listening, so it is served for this long. */
    private static final long HALF_CLOSED_NANOS = TimeUnit.SECONDS.toNanos(2);

    final Connection connection;
    final boolean isCall;
    long callId = NO_ID;
    Endpoint endpoint;
    String uri = "";
    String parameter = "";
    Lane lane = Lane.PUBLIC;
    /** Requests with equal callers wait in one line. */
    Object caller = "";
    Guard.@Nullable Credential credential;
    /** How many searches for its API key are under way. It may not start until they have ended. */
    int keySearches;
    /** When its API key was last judged, by its loop's clock. */
    long judgedNanos;
    /** Whether it waits for room while the calls behind it in its stream go on. */
    boolean isAside;
    boolean keepAlive;
    boolean awaitsContinue;
    boolean isVersion10;
    /** Whether the caller asked for the head of the answer alone. */
    boolean wantsNoBody;
    boolean answered;
    /** Whether some of its answer has been written. */
    boolean isBegun;
    /** What it is charged while it is under way. */
    int cost;
    /** When it started. */
    long handledNanos = RequestLog.NEVER;
    /** The part of its cost that takes no room. See {@link #expectLengths}. */
    int parkedCost;
    /** The answer, if it has to wait for its turn, and the request whose turn is next. */
    @Nullable
    Response response;
    @Nullable
    Exchange later;

    private final long startNanos;
    private long confirmedNanos;
    private long keyReservedNanos = RequestLog.NEVER;
    private String traceparent = "";
    private Unavailable.@Nullable Blame blame;
    /** Its key's share, once it has started. */
    private @Nullable Share share;
    private @Nullable Head head;
    private @Nullable Fields parsedBody;
    private byte[] body = EMPTY;
    private int bodyFrom;
    private int bodyLength;
    private int declaredBytes = Integer.MAX_VALUE;

    /** @param head null if it could not be read */
    Exchange(Connection connection, @Nullable Head head, Endpoint endpoint, long startNanos) {
        this.connection = connection;
        this.head = head;
        this.endpoint = endpoint;
        this.startNanos = startNanos;
        confirmedNanos = startNanos;
        isCall = head instanceof Call;
    }

    /** Only until its handler returns, or it is refused. */
    Head head() {
        return Objects.requireNonNull(head, "the request has let go of its head");
    }

    @Override
    public String parameter() {
        return parameter;
    }

    @Override
    public Query query(String... known) {
        return Query.of(uri, known);
    }

    @Override
    public boolean hasInQuery(String name) {
        return Query.has(uri, name);
    }

    @Override
    public @Nullable String header(Header name) {
        return head().header(name);
    }

    @Override
    public String listHeader(Header name) {
        return head().listHeader(name);
    }

    @Override
    public @Nullable String callKey() {
        return head() instanceof Call call ? call.key() : null;
    }

    @Override
    public byte[] body() {
        if (parsedBody != null) throw Problem.invalid("'body' must be a string here, that holds the exact text");
        return body.length == bodyLength ? body : Arrays.copyOfRange(body, bodyFrom, bodyFrom + bodyLength);
    }

    @Override
    public int bodyLength() {
        return bodyLength;
    }

    @Override
    public Fields json() {
        return parsedBody != null ? parsedBody : Fields.parse(body, bodyFrom, bodyLength);
    }

    @Override
    public boolean wanted() {
        return connection.isWanted();
    }

    @Override
    public void expectRecords(int count) {
        cost += count * RECORD_BYTES;
        chargeShare(count * RECORD_BYTES);
        connection.charge(this, count * RECORD_BYTES);
    }

    @Override
    public void expectLengths(int count) {
        Admission admission = connection.loop.admission(lane);
        admission.lengthen(count);
        admission.park(cost - parkedCost);
        parkedCost = cost;
    }

    @Override
    public long nanoTime() {
        return connection.loop.nanoTime();
    }

    @Override
    public long startNanos() {
        return startNanos;
    }

    @Override
    public boolean has(Permission permission) {
        return credential != null && credential.granted().role().includes(permission);
    }

    @Override
    public void require(Permission needed, Set<Scope> instead) {
        if (credential == null) throw needed.lacking("");
        credential.granted().require(needed, instead);
    }

    @Override
    public long actor() {
        return credential == null || !gateway().keepsActors() ? 0 : credential.actor();
    }

    @Override
    public String action() {
        return endpoint.route().logged().action();
    }

    @Override
    public Gateway gateway() {
        return connection.loop.gateway();
    }

    @Override
    public InetAddress caller() {
        return connection.caller();
    }

    @Override
    public EventLoop eventLoop() {
        return connection.loop.eventLoop();
    }

    @Override
    public boolean isWaiting() {
        return connection.isWaiting(this);
    }

    @Override
    public boolean isHeldBack() {
        Share own = isWaiting() ? findShare() : null;
        return own != null && own.holdsBack(isBatch());
    }

    @Override
    public boolean isSlight() {
        Share own = isWaiting() ? findShare() : null;
        return own != null && own.cost() + (long) BODY_WEIGHT * bodyLength < Admission.TURN_BYTES
                && 2 * own.cost() < connection.loop.admission(lane).underWay();
    }

    @Override
    public @Nullable Share share() {
        return findShare();
    }

    /** Of the writes, only a batch may be large. */
    boolean isBatch() {
        return lane == Lane.WRITES && endpoint.route().maxBodyBytes() > Limits.BODY_BYTES;
    }

    void takeShare() {
        share = findShare();
        if (share == null) return;
        share.requestStarted(isBatch());
        share.charge(cost);
    }

    void chargeShare(int more) {
        if (share != null) share.charge(more);
    }

    void leaveShare() {
        if (share != null) share.requestFinished(isBatch(), cost);
    }

    void countRefusal() {
        // Anyone can make up keys, and each would leave its metrics behind.
        Share own = credential != null && credential.isKnown() ? findShare() : share;
        if (own != null) own.countRefusal();
    }

    private @Nullable Share findShare() {
        if (lane != Lane.WRITES || credential == null) return null;
        return connection.loop.shares().of(credential.actor(), credential.granted().maxInFlight());
    }

    @Override
    public void start() {
        if (doubtsKey()) connection.judgeAgain(this);
        else
            connection.takeTurn(this, true);
    }

    @Override
    public void resume(Consumer<@Nullable Problem> next) {
        if (connection.loop.isStopping()) {
            next.accept(Problem.unavailable("this node is stopping"));
        } else if (!wanted() && connection.loop.readClock() - startNanos > HALF_CLOSED_NANOS) {
            next.accept(Problem.unavailable("the caller closed its connection before this could start"));
        } else if (doubtsKey()) {
            confirmKey().whenComplete((_, failure) -> next.accept(failure == null ? null : Problem.of(failure)));
        } else {
            next.accept(null);
        }
    }

    private boolean doubtsKey() {
        return credential != null
                && !connection.loop.guard().stillHolds(credential, connection.loop.readClock() - confirmedNanos);
    }

    /** Fails on the loop unless its API key still works. */
    CompletableFuture<?> confirmKey() {
        return credential == null
                ? CompletableFuture.completedFuture(true)
                : connection.loop.guard().lookFor(credential, this, eventLoop());
    }

    /** Notes that a search has just found its API key to be good. */
    void confirmed(Guard.Credential found) {
        credential = found;
        confirmedNanos = connection.loop.readClock();
    }

    @Override
    public void refuse() {
        connection.takeTurn(this, false);
    }

    @Override
    public void cutOff() {
        connection.cutOff(this);
    }

    /** Takes its handler's answer, on any thread. */
    @Override
    public void accept(Response answer, @Nullable Throwable failure) {
        if (eventLoop().inEventLoop()) {
            if (failure != null) noteFailure(failure);
            connection.finish(this, failure == null ? answer : Problem.of(failure).response());
        } else {
            eventLoop().execute(() -> accept(answer, failure));
        }
    }

    /**
     * Works out its {@link #cost}: its work and its answer, in bytes.
     *
     * @param lastReadBytes the size of the last answer to a read on its connection, which is the best guess at the next
     */
    int charge(int lastReadBytes) {
        cost = headBytes() + BODY_WEIGHT * bodyLength + switch (lane) {
            case WRITES, NOTIFICATIONS -> 0;
            case READS, OPERATIONS, PUBLIC -> lastReadBytes;
            case LISTS, SCANS, BACKUPS -> PAGE_BYTES;
        };
        return cost;
    }

    int headBytes() {
        return OVERHEAD_BYTES + head().size();
    }

    /** Whether it is a call with no body or headers, which would keep the bytes around them from the collector. */
    boolean isBareCall() {
        return head instanceof Call call && !call.hasHeaders() && bodyLength == 0;
    }

    /** Whether an answer of unknown length goes in chunks. In HTTP/1.0 it ends with the connection, and HTTP/2 has frames. */
    boolean takesChunks() {
        return !isVersion10 && !connection.isHttp2();
    }

    boolean seeksKey() {
        return keySearches > 0;
    }

    /** Whether it asks for a stream, whose body is not its own. */
    boolean opensStream() {
        return !isCall && endpoint.route().isStream();
    }

    void expectBody(long declaredBytes) {
        checkLength(declaredBytes);
        if (declaredBytes > 0) this.declaredBytes = (int) declaredBytes;
    }

    void setBody(byte[] whole) {
        body = whole;
        bodyLength = whole.length;
    }

    /** @param length what it is taken to weigh */
    void setBody(Fields parsed, int length) {
        parsedBody = parsed;
        bodyLength = length;
    }

    /** Checks a body that was set before the route was known. */
    void checkBody() {
        checkLength(parsedBody == null ? body.length : parsedBody.bytesAsInner());
    }

    /** A body that comes in one piece stays where it is. Others grow as they arrive, since a length costs nothing to declare. */
    void append(byte[] piece, int from, int length) {
        int total = bodyLength + length;
        checkLength(total);
        if (length == declaredBytes) {
            body = piece;
            bodyFrom = from;
        } else {
            if (total > body.length) {
                int most = Math.max(total, Math.min(declaredBytes, endpoint.route().maxBodyBytes()));
                int leap = most == declaredBytes ? Math.min(4 * total, USUAL_BATCH_BYTES) : 0;
                body = Arrays.copyOf(body, Math.clamp(Math.max(2 * body.length, leap), total, most));
            }
            System.arraycopy(piece, from, body, bodyLength, length);
        }
        bodyLength = total;
    }

    void handle() {
        connection.loop.countRequest();
        CompletableFuture<Response> answer;
        try {
            traceparent = head().listHeader(Header.TRACEPARENT);
            answer = endpoint.route().handler().handle(this);
        } catch (RuntimeException failure) {
            answer = CompletableFuture.failedFuture(failure);
        }
        release();
        answer.whenComplete(this);
    }

    @Override
    public void noteKeyReserved() {
        keyReservedNanos = connection.loop.readClock();
    }

    @Override
    public void noteFailure(Throwable failure) {
        if (blame == null && failure instanceof Unavailable unavailable) blame = unavailable.blame();
    }

    /** Counts its answer in the meters, and logs one that is slow or a failure. */
    void record(int status) {
        long nowNanos = connection.loop.nowNanos();
        endpoint.record(status, nowNanos - startNanos);
        RequestLog log = connection.loop.log();
        if (!RequestLog.isNotable(lane, status, nowNanos - startNanos) || !log.admits(nowNanos)) return;
        log.write(endpoint.route().toString(), status, head == null ? traceparent : unstartedTrace(head),
                new RequestLog.Steps(startNanos, handledNanos, keyReservedNanos, nowNanos), blame);
    }

    private static String unstartedTrace(Head head) {
        try {
            return head.listHeader(Header.TRACEPARENT);
        } catch (Problem _) {
            // A call in a stream has given something other than a string.
            return "";
        }
    }

    /** Lets go of the bytes that it arrived in. */
    void release() {
        head = null;
        body = EMPTY;
        parsedBody = null;
        bodyFrom = bodyLength = 0;
    }

    int bodyBytesHeld() {
        return body.length;
    }

    /** The memory that it holds until it starts or is refused. */
    int unstartedBytes() {
        if (head == null) return 0;
        return OVERHEAD_BYTES + (head instanceof MessageHead message ? message.heldBytes() : head.size())
                + Math.max(body.length, bodyLength);
    }

    /** The memory that it holds while its answer waits for its turn. */
    long answeredBytes() {
        Response.Rest rest = Objects.requireNonNull(response).rest();
        return OVERHEAD_BYTES + uri.length() + response.body().length + (rest == null ? 0 : rest.heldBytes());
    }

    private void checkLength(long bodyBytes) {
        int limit = endpoint.route().maxBodyBytes();
        if (bodyBytes > limit) throw Problem.tooLarge("the body may have at most " + limit + " bytes");
    }
}
