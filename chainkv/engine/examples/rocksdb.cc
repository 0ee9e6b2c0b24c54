// Does to RocksDB what cost.rs does to the engine, without a log or compression:
// g++ -O2 -std=c++17 rocksdb.cc -lrocksdb && ./a.out DIRECTORY KEYS BATCH uniform|zipf TABLE_BYTES

#include <cmath>
#include <fstream>
#include <random>
#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/table.h>
#include <thread>

using namespace rocksdb;

static double counter(const std::string &wanted) {
    std::ifstream file("/proc/self/io");
    std::string name;
    double count = 0;
    while (file >> name >> count && name != wanted) {}
    return count;
}

static std::string padded(uint64_t number, size_t width) {
    std::string digits = std::to_string(number);
    return std::string(width - digits.size(), '0') + digits;
}

static void check(const Status &status) {
    if (!status.ok()) throw std::runtime_error(status.ToString());
}

int main(int count, char **words) {
    if (count != 6) return 2;
    const uint64_t keys = std::stoull(words[2]), batch = std::stoull(words[3]), gets = 200000;
    const double data = keys * 116.0;
    BlockBasedTableOptions table;
    table.block_size = 8 << 10;
    table.block_cache = NewLRUCache(0.015 * data);
    table.cache_index_and_filter_blocks = true;
    table.filter_policy.reset(NewBloomFilterPolicy(10));
    Options options;
    options.table_factory.reset(NewBlockBasedTableFactory(table));
    options.create_if_missing = options.optimize_filters_for_hits = true;
    options.level_compaction_dynamic_level_bytes = true;
    options.compression = kNoCompression;
    options.max_bytes_for_level_base = 16 * batch * 116;
    options.target_file_size_base = std::stoull(words[5]);
    options.info_log_level = ERROR_LEVEL;
    DB *db;
    check(DB::Open(options, words[1], &db));

    auto is_merging = [&] {
        uint64_t pending, running;
        db->GetIntProperty("rocksdb.compaction-pending", &pending);
        db->GetIntProperty("rocksdb.num-running-compactions", &running);
        return pending + running > 0;
    };
    WriteOptions unlogged;
    unlogged.disableWAL = true;
    auto write_round = [&](auto pick) {
        const double before = counter("wchar:");
        for (uint64_t done = 0; done < keys;) {
            const uint64_t key = pick(done++);
            check(db->Put(unlogged, padded(key, 16), padded(key, 100)));
            if (done % batch > 0) continue;
            check(db->Flush(FlushOptions()));
            while (is_merging()) std::this_thread::sleep_for(std::chrono::microseconds(200));
        }
        return (counter("wchar:") - before) / data;
    };
    std::mt19937_64 rng(1);
    const bool is_zipf = words[4] == std::string("zipf");
    auto pick = [&](uint64_t) {
        return (is_zipf ? uint64_t(std::pow(keys, rng() / 0x1p64)) * 2654435761 : rng()) % keys;
    };
    printf("load in order: %.1f bytes written for each\n", write_round([](auto key) { return key; }));
    write_round(pick);
    printf("updates: %.1f bytes written for each\n", write_round(pick));

    uint64_t space;
    db->GetIntProperty("rocksdb.live-sst-files-size", &space);
    double before = 0;
    for (uint64_t done = 0; done < 2 * gets; done++) {
        if (done == gets) before = counter("syscr:");
        const uint64_t key = rng() % keys;
        std::string value;
        check(db->Get(ReadOptions(), padded(key, 16), &value));
        if (value != padded(key, 100)) return 1;
    }
    printf("space over data: %.2f\ncold GET: %.2f reads\n", space / data, (counter("syscr:") - before) / gets);
    delete db;
}
