// Writes late_fields.root and variations.root. Run: root -l -b -q extensions.C
// ROOT 6.40.00 wrote the committed files.

// Two copies, merged by hadd, of 7 entries in clusters of 2. Its fields other than `number` exist from entry 5 on.
void write_late_fields() {
  {
    auto model = ROOT::RNTupleModel::Create();
    auto number = model->MakeField<int>("number");
    auto writer = ROOT::RNTupleWriter::Recreate(std::move(model), "Events", "part.root");
    auto fill_entry = [&] {
      writer->Fill();
      if (++*number % 2 == 0) writer->CommitCluster();
    };
    while (*number < 5) fill_entry();
    auto updater = writer->CreateModelUpdater();
    updater->BeginUpdate();
    *updater->MakeField<double>("scalar") = 1.5;
    *updater->MakeField<std::string>("text") = "ab";
    *updater->MakeField<std::vector<float>>("list") = {1, 2, 3};
    *updater->MakeField<std::array<int, 2>>("pair") = {4, 5};
    updater->CommitUpdate();
    while (*number < 7) fill_entry();
  }
  gSystem->Exec("hadd -f late_fields.root part.root part.root && rm part.root");
}

// x is the entry number, or 2 more in its variation. An entry is valid if x is at least 3.
void write_variations() {
  ROOT::RDF::RSnapshotOptions options;
  options.fIncludeVariations = true;
  auto numbers = ROOT::RDataFrame(5).Define("x", "int(rdfentry_)").Vary("x", "ROOT::RVecI{x + 2}", {"up"}, "shift");
  numbers.Define("list", "std::vector<int>(2, x)").Filter("x >= 3").Snapshot("Events", "variations.root", {"x", "list"}, options);
}

void extensions() {
  write_late_fields();
  write_variations();
}
