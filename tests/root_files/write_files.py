"""Write the files of this directory with ROOT, and store the values that ROOT reads from them.

Run `python write_files.py` with PyROOT and a C++ compiler. ROOT 6.38.04 wrote the committed files.
"""

import array
import json
import lzma
import os
import random
import tempfile
from pathlib import Path

import ROOT

ENTRY_COUNT = 11
CLUSTER_SIZE = 4
MAX_LIST_SIZE = 3

RANGES = {
    "plain": "",
    "range": "[-200,200]",
    "range12": "[-10.5,1e2,12]",
    "angle": "[-pi,2pi,20]",
    "bits8": "[0,0,8]",
    "bits14": "[0, 0, 14]",
    "bits20": "[0,0,20]",
}
SHAPES = {"scalar": "", "fixed": "[2]", "matrix": "[2][3]", "list": "[n]", "rows": "[n][3]", "blocks": "[n][2][2]"}
ARRAY_CODE_BY_LEAF_CODE = dict(zip("BbSsIiLlGgFDOfd", "bBhHiIqQqQfdBfd", strict=True))
CONTAINERS = {
    "std_string": "string",
    "t_string": "TString",
    "vector_bool": "vector<bool>",
    "vector_float": "vector<float>",
    "vector_float16": "vector<Float16_t>",
    "vector_double32": "vector<Double32_t>",
    "vector_string": "vector<string>",
    "nested_int": "vector<vector<int> >",
    "nested_double32": "vector<vector<Double32_t> >",
    "rvec_float": "ROOT::VecOps::RVec<float>",
    "p4": "TLorentzVector",
    "math_p4": "ROOT::Math::LorentzVector<ROOT::Math::PtEtaPhiM4D<double> >",
    "vector_math_p4": "vector<ROOT::Math::LorentzVector<ROOT::Math::PtEtaPhiM4D<double> > >",
    "vector_link": "vector<Link>",
    "vector_hit": "vector<Hit>",
    "vector_p4": "vector<TLorentzVector>",
}
# name: (compression setting, kGenerateOffsetMap, whether the last baskets stay embedded in the tree)
TREE_FILES = {
    "zstd": (505, False, False),
    "lzma_embedded": (205, False, True),
    "zlib_offset_map": (101, True, False),
    "lz4_offset_map_embedded": (404, True, True),
}

PACKED_MEMBERS = [
    (kind, f"{kind[0].lower()}_{name}", text) for kind in ("Float16_t", "Double32_t") for name, text in RANGES.items()
]


def format_members(template):
    return "\n".join(template.format(kind=kind, name=name, range=text) for kind, name, text in PACKED_MEMBERS)


DECLARATIONS = f"""
#include <Math/Vector4D.h>
#include <ROOT/RVec.hxx>
#include <TBranchElement.h>
#include <TBufferJSON.h>
#include <TLorentzVector.h>
#include <TRandom.h>
#include <TTree.h>
#include <array>

struct Hit {{
  int id;
  float position[3];
  Double32_t errors[2]; //[-200,200,16]
  {format_members("{kind} {name}; //{range}")}
}};
struct Record {{
  int size = 0;
  float* samples = new float[{MAX_LIST_SIZE}]; //[size]
  std::string label;
  TString title;
  std::vector<Double32_t> doubles;
  std::vector<Float16_t> halves;
  {format_members("{kind} {name}; //{range}")}
  {format_members("{kind} {name}_matrix[2][3]; //{range}")}
  {format_members("{kind}* {name}_list = new {kind}[3]; //[size]{range}")}
}};
struct Key {{ int key; }};
struct Link : Key {{ float weight; }};
struct Track : TObject {{
  float pt;
  std::vector<int> layers;
  ClassDefOverride(Track, 2)
}};
struct Value {{ double value; double error; }};
struct Interval {{ Value low; double middle; Value high; }};
struct KeyedValue : Key, Value {{ float weight; }};
struct Bounds {{ Value values[2]; }};
struct Summary {{ Interval interval; KeyedValue keyed; Value value; }};
#ifdef __ROOTCLING__
#pragma link C++ class Value+;
#pragma link C++ class Interval+;
#pragma link C++ class KeyedValue+;
#pragma link C++ class Bounds+;
#pragma link C++ class Summary+;
#pragma link C++ class std::vector<Interval>+;
#pragma link C++ class std::vector<Summary>+;
#pragma link C++ class Key+;
#pragma link C++ class Link+;
#pragma link C++ class std::vector<Link>+;
#pragma link C++ class Track+;
#pragma link C++ class std::vector<Track>+;
#pragma link C++ class Hit+;
#pragma link C++ class Record+;
#pragma link C++ class std::vector<Hit>+;
#pragma link C++ class std::vector<Float16_t>+;
#pragma link C++ class std::vector<Double32_t>+;
#pragma link C++ class std::vector<std::vector<int>>+;
#pragma link C++ class std::vector<std::vector<Double32_t>>+;
#pragma link C++ class std::vector<TLorentzVector>+;
#endif
"""
FUNCTIONS = f"""
template <class T> void randomize(T& value) {{
  if constexpr (std::is_arithmetic_v<T>) value = gRandom->Uniform(-120, 120);
  else if constexpr (std::is_aggregate_v<T>) for (auto& item : value) randomize(item);
  else {{ value.resize(gRandom->Integer({MAX_LIST_SIZE + 1})); for (auto& item : value) randomize(item); }}
}}
template <> void randomize(std::string& value) {{
  const int sizes[] = {{0, 1, 5, 300}};
  value.assign(sizes[gRandom->Integer(4)], 'a' + gRandom->Integer(26));
}}
template <> void randomize(TString& value) {{ std::string text; randomize(text); value = text; }}
template <> void randomize(std::vector<bool>& value) {{ value.assign(gRandom->Integer(3), gRandom->Integer(2)); }}
template <> void randomize(TLorentzVector& value) {{ value.SetXYZT(gRandom->Rndm(), 2, 3, gRandom->Rndm()); }}
template <> void randomize(ROOT::Math::PtEtaPhiMVector& value) {{ value = {{gRandom->Uniform(4), -1, 2, 3}}; }}
template <> void randomize(Link& link) {{ randomize(link.key); randomize(link.weight); }}
template <> void randomize(Value& item) {{ randomize(item.value); randomize(item.error); }}
template <> void randomize(Interval& item) {{ randomize(item.low); randomize(item.middle); randomize(item.high); }}
template <> void randomize(KeyedValue& item) {{ randomize(item.key); randomize<Value>(item); randomize(item.weight); }}
template <> void randomize(Bounds& item) {{ randomize(item.values); }}
template <> void randomize(Summary& item) {{ randomize(item.interval); randomize(item.keyed); randomize(item.value); }}
template <> void randomize(Track& track) {{
  randomize(track.pt); randomize(track.layers); track.SetBit(kIsReferenced, gRandom->Integer(2));
}}
template <> void randomize(Hit& hit) {{
  randomize(hit.id); randomize(hit.position); randomize(hit.errors);
  {format_members("randomize(hit.{name});")}
}}
template <> void randomize(Record& record) {{
  record.size = gRandom->Integer({MAX_LIST_SIZE + 1});
  randomize(record.label); randomize(record.title); randomize(record.doubles); randomize(record.halves);
  {format_members("randomize(record.{name}); randomize(record.{name}_matrix);")}
  for (int index = 0; index < record.size; index++) {{
    randomize(record.samples[index]);
    {format_members("randomize(record.{name}_list[index]);")}
  }}
}}
void* get_object(TBranch* branch) {{
  auto element = dynamic_cast<TBranchElement*>(branch);
  return element ? element->GetObject() : *(void**)branch->GetAddress();
}}
template <class T> void randomize_branch(TBranch* branch) {{ randomize(*(T*)get_object(branch)); }}
template <class T> void randomize_field(ROOT::REntry& entry, const char* name) {{
  randomize(*(T*)entry.GetPtr<void>(name).get());
}}
void add_branch(TTree* tree, const char* name, const char* type, int split_level) {{
  if (TString(name) == "p4") tree->Branch(name, new TLorentzVector);  // Bronch would create a TBranchObject.
  else tree->Bronch(name, type, new void*(TClass::GetClass(type)->New()), 32000, split_level);
}}
void allocate_object(TBranch* branch) {{
  branch->SetAddress(new void*(TClass::GetClass(branch->GetClassName())->New()));
}}
std::string encode_branch(TBranch* branch) {{
  return TBufferJSON::ConvertToJSON(get_object(branch), TClass::GetClass(branch->GetClassName())).Data();
}}
"""


def load_classes():
    with tempfile.TemporaryDirectory() as directory:
        header = Path(directory, "classes.h")
        header.write_text(DECLARATIONS)
        assert ROOT.gSystem.CompileMacro(str(header), "k")
        assert ROOT.gInterpreter.Declare(FUNCTIONS)
    ROOT.TBufferJSON.SetFloatFormat("%.17e")
    ROOT.TBufferJSON.SetDoubleFormat("%.17e")


def add_leaves(tree):
    """Add a branch per leaf type, range and shape, and return their (leaf code, buffer)."""
    buffers = []
    for leaf_code, array_code in ARRAY_CODE_BY_LEAF_CODE.items():
        for range_name, range_text in RANGES.items() if leaf_code in "fd" else [("plain", "")]:
            for shape_name in SHAPES if leaf_code in "fdF" else ("scalar", "rows"):
                name = f"leaf_{leaf_code}_{range_name}_{shape_name}"
                buffers.append((leaf_code, array.array(array_code, [0] * 4 * MAX_LIST_SIZE)))
                tree.Branch(name, buffers[-1][1], f"{name}{SHAPES[shape_name]}/{leaf_code}{range_text}")
    buffers.append(("F", array.array("f", [0] * 8)))
    tree.Branch("leaf_list", buffers[-1][1], "x/F:y[2]/F:z/F")
    tree.Branch("leaf_list_arrays", buffers[-1][1], "u[2]/F:v[2]/F")
    tree.Branch("leaf_list_packed", buffers[-1][1], "a/F:b/f[0,100,10]:c[2]/f")
    tree.Branch("leaf_list_counted", buffers[-1][1], "first/F:others[n][2]/F")
    buffers.append(("count", array.array("i", [0] * 8)))
    tree.Branch("leaf_list_own_counter", buffers[-1][1], "m/I:items[m]/I")
    return buffers


def write_tree(path, compression, has_offset_map, is_embedded):
    generator = random.Random(1)
    ROOT.gRandom.SetSeed(1)
    with ROOT.TFile(path, "RECREATE", "", compression) as file:
        tree = ROOT.TTree("Events", "")
        if has_offset_map:
            features = ROOT.TIOFeatures()
            features.Set(ROOT.Experimental.EIOFeatures.kGenerateOffsetMap)
            tree.SetIOFeatures(features)
        count, text = array.array("i", [0]), array.array("b", bytes(400))
        tree.Branch("n", count, "n/I")
        tree.Branch("c_string", text, "c_string/C")
        buffers = add_leaves(tree)
        ROOT.add_branch(tree, "branch_object", "TLorentzVector", 0)
        objects = [(name, type_name, 0) for name, type_name in CONTAINERS.items()]
        objects += [("split.", "Record", 99), ("hits", "vector<Hit>", 99), ("tracks", "vector<Track>", 99)]
        objects += [("unsplit", "Record", 0), ("unsplit_hit", "Hit", 0), ("unsplit_track", "Track", 0)]
        for arguments in objects:
            ROOT.add_branch(tree, *arguments)
        for entry in range(ENTRY_COUNT):
            count[0] = generator.randint(0, MAX_LIST_SIZE)
            content = b"e" * (2, 0, 300)[entry % 3] + b"\0"
            text[: len(content)] = array.array("b", content)
            for code, buffer in buffers:
                for index in range(len(buffer)):
                    value = generator.uniform(0 if code in "bsilg" else -120, 120)
                    value = value % (MAX_LIST_SIZE + 1) if code == "count" else value
                    buffer[index] = value if code in "FDfd" else value > 0 if code == "O" else int(value)
            for name, type_name, _ in [*objects, ("branch_object", "TLorentzVector", 0)]:
                ROOT.randomize_branch[type_name](tree.GetBranch(name))
            tree.Fill()
            if (entry + 1) % CLUSTER_SIZE == 0:
                tree.FlushBaskets()
            if entry == 1:  # The counter's baskets have other boundaries than those of its lists.
                tree.GetBranch("n").FlushBaskets()
        if is_embedded:
            file.WriteTObject(tree)
        else:
            tree.Write()


def write_nested_objects(path):
    """Each object inside another has a header, unless the split level gives its members their own branches."""
    ROOT.gRandom.SetSeed(1)
    objects = [(f"unsplit_{name}", name, 0) for name in ("Value", "Interval", "KeyedValue", "Summary", "Bounds")]
    objects += [("intervals", "vector<Interval>", 0), ("split.", "Summary", 1), ("summaries", "vector<Summary>", 1)]
    with ROOT.TFile(path, "RECREATE") as file:
        tree = ROOT.TTree("Events", "")
        tree.SetAutoFlush(CLUSTER_SIZE)
        for arguments in objects:
            ROOT.add_branch(tree, *arguments)
        for _ in range(ENTRY_COUNT):
            for name, type_name, _ in objects:
                ROOT.randomize_branch[type_name](tree.GetBranch(name))
            tree.Fill()
        file.Write()
    return read_tree(path)


def drop_bookkeeping(members):
    return {name: value for name, value in members.items() if name not in ("_typename", "fUniqueID", "fBits", "fPID")}


def read_branch(branch):
    """Return the current entry. The values of a leaf are flattened."""
    if branch.GetClassName():
        return json.loads(str(ROOT.encode_branch(branch)), object_hook=drop_bookkeeping)
    leaves = list(branch.GetListOfLeaves())
    if isinstance(leaves[0], ROOT.TLeafC):
        return leaves[0].GetValueString()
    values = {leaf.GetName(): [leaf.GetValue(index) for index in range(leaf.GetLen())] for leaf in leaves}
    return values if len(leaves) > 1 else values[leaves[0].GetName()]


def read_tree(path):
    columns = {}
    with ROOT.TFile(path) as file:
        tree = file.Get("Events")
        if branch := tree.GetBranch("branch_object"):
            ROOT.allocate_object(branch)
        for entry in range(tree.GetEntries()):
            tree.GetEntry(entry)
            for branch in tree.GetListOfBranches():
                columns.setdefault(branch.GetName(), []).append(read_branch(branch))
            if tree.GetBranch("tracks"):
                flags = [bool(track.TestBit(ROOT.kIsReferenced)) for track in tree.tracks]
                columns.setdefault("is_track_referenced", []).append(flags)
    return columns


def create_field(name, type_name, configure):
    field = ROOT.RFieldBase.Create(name, type_name).Unwrap()
    innermost = field
    while innermost.GetMutableSubfields().size():
        innermost = innermost.GetMutableSubfields()[0]
    configure(ROOT.bind_object(ROOT.addressof(innermost), ROOT.RField[str(innermost.GetTypeName())]))
    return field


def write_rntuple(path):
    """Return the type of each field. The fields named late_* are added in the second cluster."""
    encodings = {
        "plain": lambda field: None,
        "half": lambda field: field.SetHalfPrecision(),
        "truncated": lambda field: field.SetTruncated(17),
        "quantized": lambda field: field.SetQuantized(-120.5, 130, 13),
        "quantized32": lambda field: field.SetQuantized(-1e3, 1e3, 32),
    }
    shapes = {
        "scalar": "{}",
        "list": "std::vector<{}>",
        "fixed": "std::array<{},2>",
        "nested": "std::vector<std::vector<{}>>",
    }
    fields = [
        (f"{kind}_{encoding}_{shape}", template.format(kind), configure)
        for kind in ("float", "double")
        for encoding, configure in encodings.items()
        for shape, template in shapes.items()
    ]
    fields += [("double_32_scalar", "Double32_t", encodings["plain"]), ("char", "char", encodings["plain"])]
    fields += [("string", "std::string", encodings["plain"])]
    model = ROOT.RNTupleModel.Create()
    for field in fields:
        model.AddField(ROOT.std.move(create_field(*field)))
    writer = ROOT.RNTupleWriter.Recreate(model, "Events", path)
    for index in range(ENTRY_COUNT):
        if index == CLUSTER_SIZE + 1:
            late_fields = [(f"late_{name}", *rest) for name, *rest in fields if not name.startswith("float")]
            updater = writer.CreateModelUpdater()
            updater.BeginUpdate()
            for field in late_fields:
                updater.AddField(ROOT.std.move(create_field(*field)))
            updater.CommitUpdate()
            del updater
            fields += late_fields
        entry = writer.CreateEntry()
        for name, type_name, _ in fields:
            ROOT.randomize_field[type_name](entry, name)
        writer.Fill(entry)
        if (index + 1) % CLUSTER_SIZE == 0:
            writer.CommitCluster()
    writer.CommitDataset()
    return {name: type_name for name, type_name, _ in fields}


def convert_value(value, type_name):
    if type_name == "char":
        return int.from_bytes(value.encode("latin-1"), signed=True)
    if type_name == "std::string":
        return str(value)
    return value if isinstance(value, float) else [convert_value(item, "") for item in value]


def read_rntuple(path, type_by_name):
    reader = ROOT.RNTupleReader.Open("Events", path)
    columns = {}
    for name, type_name in type_by_name.items():
        view = reader.GetView[type_name](name)
        columns[name] = [convert_value(view(entry), type_name) for entry in range(ENTRY_COUNT)]
        del view
    return columns


def create_tree(name, entry_count, **first_values):
    """Each branch holds its first value plus the entry number."""
    tree = ROOT.TTree(name, "")
    ROOT.SetOwnership(tree, False)
    for branch_name, first_value in first_values.items():
        value = array.array("i", [0])
        branch = tree.Branch(branch_name, value, f"{branch_name}/I")
        for value[0] in range(first_value, first_value + entry_count):
            branch.Fill()
    tree.SetEntries(entry_count)
    tree.ResetBranchAddresses()
    return tree


ALIASES = {
    "renamed": "x",
    "chained": "renamed",
    "of_friend": "Extra.x",
    "radius": "sqrt(x*x + TMath::Power(y, 2))",
    "ratio": "x / 2 - y^2",
    "selected": "x > 2 && !(y >= 3) || renamed == 0",
    "singular": "x / y + sqrt(y) + log(y) + log10(y) + acos(y) + asin(y) + exp(-200 * x)",
    "precedence": "-y^2 + 2^-x + !x * 3 - x - 1 + 8 / 2 / 2",
    "angles": "atan2(y, x) + sin(x) * cos(y) + tan(x) + TMath::CosH(y) + sinh(y) + max(x, 3) + TMath::Pi()",
    "scaled": "-abs(y) * weight + (x > 3) + (x > 4)",
}


def write_entry_orders(path):
    with ROOT.TFile(path, "RECREATE") as file:
        trees = {name: create_tree(name, 10, y=7) for name in ("Plain", "Reshuffled")}
        trees |= {name: create_tree(name, 10, x=0) for name in ("ReshuffledEvents", "WithStoredFriend")}
        trees |= {name: create_tree(name, 10, key=key) for key, name in enumerate(["Events", "Shifted"])}
        trees["Indexed"] = create_tree("Indexed", 10, key=0, y=7)
        trees["Indexed"].BuildIndex("key")
        trees["WithStoredFriend"].AddFriend(trees["Reshuffled"])
        for name in ("Reshuffled", "ReshuffledEvents"):
            trees[name].SetBit(ROOT.TTree.kEntriesReshuffled)
        file.Write()


def write_relations(path):
    """Return ROOT's values of the aliases and of the friends' branches."""
    with ROOT.TFile(path, "RECREATE") as file:
        tree = create_tree("Events", ENTRY_COUNT, x=0, y=-5)
        extra = create_tree("Extra", ENTRY_COUNT, x=100, weight=200)
        extra.AddFriend(create_tree("Nested", ENTRY_COUNT, nested=300))
        extra.AddFriend(tree)
        tree.AddFriend(extra)
        tree.AddFriend(create_tree("Scores", ENTRY_COUNT, score=400), "model").SetTitle(path)  # Its file name.
        tree.AddFriend(create_tree("Shorter", ENTRY_COUNT - 1, shorter=0))
        indexed = create_tree("Indexed", ENTRY_COUNT, x=3, indexed=0)
        indexed.BuildIndex("x")
        tree.AddFriend(indexed)
        for name, expression in (ALIASES | {"total": "Sum$(x)"}).items():
            tree.SetAlias(name, expression)
        short = create_tree("Short", ENTRY_COUNT, x=0)
        short.Branch("late", array.array("i", [0]), "late/I")
        file.Write()
    with ROOT.TFile(path) as file:
        tree, columns = file.Get("Events"), {}
        for name in [*ALIASES, "x", "Extra.x", "weight", "Extra.weight", "nested", "model.score"]:
            row_count = tree.Draw(name, "", "goff")
            columns[name] = [tree.GetV1()[row] for row in range(row_count)]
    return columns


def write_external_friend(path):
    with ROOT.TFile(path, "RECREATE") as file:
        tree = create_tree("Events", ENTRY_COUNT, x=0)
        with ROOT.TMemFile("scale_factors.root", "RECREATE"):
            tree.AddFriend(create_tree("Factors", ENTRY_COUNT, sf=2))
            file.Write()


def write_external_baskets(path, basket_path):
    with ROOT.TFile(path, "RECREATE") as file:
        tree = ROOT.TTree("Events", "")
        tree.SetAutoFlush(CLUSTER_SIZE)
        value, text = array.array("i", [0]), ROOT.std.string()
        tree.Branch("internal", value, "internal/I")
        tree.Branch("external", value, "external/I")
        tree.Branch("external_string", text)
        with ROOT.TFile(basket_path, "RECREATE") as basket_file:
            for name in ("external", "external_string"):
                tree.GetBranch(name).SetFile(basket_file)
            for value[0] in range(ENTRY_COUNT):
                text.assign(f"entry {value[0]}")
                tree.Fill()
            file.Write()


def write_files():
    os.chdir(Path(__file__).parent)
    load_classes()
    for name, options in TREE_FILES.items():
        write_tree(f"{name}.root", *options)
    write_external_baskets("external.root", "external_baskets.root")
    write_external_friend("external_friend.root")
    write_entry_orders("entry_orders.root")
    expected = {
        "tree": read_tree("zstd.root"),
        "external": read_tree("external.root"),
        "nested_objects": write_nested_objects("nested_objects.root"),
        "relations": write_relations("relations.root"),
        "rntuple": read_rntuple("rntuple.root", write_rntuple("rntuple.root")),
    }
    Path("expected.json.xz").write_bytes(lzma.compress(json.dumps(expected).encode()))


if __name__ == "__main__":
    write_files()
