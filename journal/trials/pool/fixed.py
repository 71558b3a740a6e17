#!/usr/bin/env python3
"""fixed.py NODES SHARDS STEP...  Starts one-core nodes with TLS and an archive, on however few cores, and prints their CPU in each step.
A step is RATE:SECONDS, of which the last ten are measured, or a shell command that gets $PIDS and $DIR. PLAIN=1 leaves out TLS and the archive."""
import os, re, shutil, subprocess as sp, sys, time
n, shards = map(int, sys.argv[1:3]); port = int(os.environ.get('PORT', 7400)); d = os.path.abspath(f'.payledger-fixed-{port}'); here = os.path.dirname(os.path.abspath(__file__))
shutil.rmtree(d, ignore_errors=True); os.makedirs(d + '/s3'); started = []; s3 = f'http://127.0.0.1:{port - 10}'
os.environ.update(AWS_ENDPOINT_URL=s3, AWS_ENDPOINT_URL_S3=s3, AWS_REGION='us-east-1', AWS_ACCESS_KEY_ID='test', AWS_SECRET_ACCESS_KEY='not-a-secret', AWS_SESSION_TOKEN='',
                  AWS_EC2_METADATA_DISABLED='true', AWS_CONFIG_FILE=d + '/none', AWS_SHARED_CREDENTIALS_FILE=d + '/none', DIR=d + '/c')
def start(command, log, **more): started.append(sp.Popen('exec ' + command, shell=True, stdout=open(f'{d}/{log}', 'w'), stderr=sp.STDOUT, **more)); return started[-1]
def sample(name, pids): print(name, sp.getoutput(f'python3 {here}/threads.py 10 {pids}').split('\n')[0], flush=True)
try:
    weed = shutil.which('weed', path=os.environ['PATH'] + os.path.expanduser(':~/.cache/payledger/seaweedfs/bin'))
    options = '' if 'PLAIN' in os.environ else '--tls --archive ' + ('s3://ledger/a' if weed else d + '/s3')
    if 's3://' in options:
        open(d + '/s3.json', 'w').write('{"identities": [{"name": "test", "credentials": [{"accessKey": "test", "secretKey": "not-a-secret"}], "actions": ["Admin", "Read", "Write", "List"]}]}')
        ports = ' '.join(f'-{s}.port={port - 10 + 2 * i} -{s}.port.grpc={port - 9 + 2 * i}' for i, s in enumerate('s3 master volume filer'.split()))
        start(f'{weed} server -dir={d}/s3 -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -master.peers=none -master.volumeSizeLimitMB=256 -volume.max=32 -volume.minFreeSpace=1MiB -s3 -s3.config={d}/s3.json -s3.port.iceberg=0 {ports}', 'weed', env={'HOME': d}, cwd=d)
        while sp.run(f'curl -sf -XPUT --aws-sigv4 aws:amz:us-east-1:s3 -u test:not-a-secret -H x-amz-content-sha256:UNSIGNED-PAYLOAD {s3}/ledger >/dev/null', shell=True).returncode: assert started[0].poll() is None; time.sleep(.5)
    sp.run(f'./payledger init --dir {d}/c --shards {shards} {options} ' + ' '.join(f'127.0.0.1:{port + 2 * i}@zone-{i % 3}' for i in range(n)) + ' >/dev/null', shell=True, check=True)
    heap = os.environ.get('HEAP', '1g'); nodes = []
    for i in range(n):
        sp.run(['sed', '-i', '1s/{/{"tuning": {"warm_up_seconds": 0, "election_timeout_ms": %s},/' % os.environ.get('ELECTION', 200), f'{d}/c/node-{i}/node.json'])
        nodes.append(start(f'./payledger node --dir {d}/c/node-{i}', f'log-{i}', env=dict(os.environ, PAYLEDGER_JAVA_OPTS=f'-XX:ActiveProcessorCount=1 -Xmx{heap} -Xms{heap} -XX:-AlwaysPreTouch -Dtrial.remote=true ' + os.environ.get('NODE_OPTS', ''))))
    for i in range(n):
        while sp.run(f'curl -skf http{"s" if options else ""}://127.0.0.1:{port + 2 * i}/health >/dev/null', shell=True).returncode: assert nodes[i].poll() is None; time.sleep(.5)
    pids = os.environ['PIDS'] = ' '.join(str(x.pid) for x in nodes)
    for step in sys.argv[3:]:
        if not re.fullmatch(r'\d+:\d+', step): sp.run(step, shell=True); continue
        rate, seconds = map(int, step.split(':'))
        if rate:
            b = sp.Popen(f'./payledger bench --dir {d}/c --client --customers {os.environ.get("CUSTOMERS", 100000)} --rate {rate} --warm-up 0 --seconds {seconds + 2}', shell=True, stdout=sp.PIPE, stderr=sp.STDOUT, text=True)
            next(line for line in b.stdout if line.startswith('1 s '))
        time.sleep(max(0, seconds - 10)); sample(step, pids)
        if rate: print(' ', *re.findall(r'(?m)p50 [\d.]+ ms, p99 [\d.]+ ms|[\d,]+ mismatches$', b.stdout.read())[-2:], flush=True)
finally:
    for x in started: x.kill(); x.wait()
    shutil.rmtree(d)
