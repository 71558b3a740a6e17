import org.payledger.client.Json;
import org.payledger.client.LedgerClient;
import org.payledger.client.model.Page;
import org.payledger.client.model.Transaction;

/**
 * Reads lists through the Java client as fast as one caller can, for bulk-reads.sh. It prints each list's rows a second,
 * and the microseconds of CPU that the nodes and this reader spent for a row. The arguments are the cluster's directory,
 * a merchant, the seconds for each list, and the lists. The feed is read from that merchant's first entry on.
 */
LedgerClient ledger;
List<ProcessHandle> nodes = new ArrayList<>();
long deadline;

void main(String[] arguments) throws IOException {
    Path directory = Path.of(arguments[0]);
    var cluster = Json.MAPPER.readTree(Files.readAllBytes(directory.resolve("cluster.json")));
    List<URI> urls = cluster.get("urls").valueStream().map(url -> URI.create(url.asString())).toList();
    ledger = LedgerClient.builder(urls, cluster.get("api_key").asString()).build();
    for (int node = 0; node < urls.size(); node++) {
        String pid = Files.readString(directory.resolve("node-" + node, "pid")).strip();
        nodes.add(ProcessHandle.of(Long.parseLong(pid)).orElseThrow());
    }
    for (String list : Arrays.copyOfRange(arguments, 3, arguments.length)) {
        time(list, arguments[1], Duration.ofSeconds(Long.parseLong(arguments[2])));
    }
}

void time(String list, String merchant, Duration duration) {
    List<ProcessHandle> reader = List.of(ProcessHandle.current());
    double nodesBefore = cpuMicros(nodes);
    double readerBefore = cpuMicros(reader);
    long start = System.nanoTime();
    deadline = start + duration.toNanos();
    long rows = 0;
    while (hasTime()) {
        rows += switch (list) {
            case "balances" -> count(ledger.balances(ledger.snapshot().asOf()));
            case "statement" -> count(ledger.statement(merchant, null, null).entries());
            case "payments" -> count(ledger.paymentsTo(merchant, null, null));
            case "feed" -> countFeed(ledger.statement(merchant, null, null).entries().iterator().next().time());
            default -> throw new IllegalArgumentException("no list is called " + list);
        };
    }
    System.out.printf("%s\t%.0f rows/s\t%.2f us of the nodes\t%.2f us of the reader%n", list,
            rows * 1e9 / (System.nanoTime() - start), (cpuMicros(nodes) - nodesBefore) / rows,
            (cpuMicros(reader) - readerBefore) / rows);
}

long count(Iterable<?> list) {
    long rows = 0;
    for (Iterator<?> each = list.iterator(); hasTime() && each.hasNext(); each.next()) rows++;
    return rows;
}

long countFeed(Instant from) {
    long rows = 0;
    Page<Transaction> page = ledger.feedAfter(0, from);
    for (; hasTime() && !page.data().isEmpty(); page = ledger.feed(0, page.nextCursor())) rows += page.data().size();
    return rows;
}

boolean hasTime() {
    return System.nanoTime() - deadline < 0;
}

double cpuMicros(List<ProcessHandle> processes) {
    return processes.stream().mapToLong(process -> process.info().totalCpuDuration().orElseThrow().toNanos()).sum() / 1e3;
}
