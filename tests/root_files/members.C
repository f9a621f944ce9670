// Writes members.root: one tree per class and split level. Run: root -l -b -q members.C+
// ROOT 6.40.00 wrote the committed file. Entry i of a collection has i items; test_class_members.py has their values.
#include <TClonesArray.h>
#include <TFile.h>
#include <TMatrixD.h>
#include <TMatrixDSym.h>
#include <TMatrixFSym.h>
#include <TNamed.h>
#include <TObjString.h>
#include <TTree.h>
#include <TVector3.h>
#include <TVectorD.h>
#include <array>
#include <bitset>
#include <cstring>
#include <map>
#include <string>
#include <vector>

template <class T> T *create_pair(T first, T second) { return new T[2]{first, second}; }
template <class Matrix> Matrix create_symmetric() {
  Matrix matrix(2);
  matrix(0, 0) = 1, matrix(0, 1) = matrix(1, 0) = 2, matrix(1, 1) = 3;
  return matrix;
}
const double NUMBERS[] = {1, 2, 3, 4};
struct Point { float x, y; };

// `tail` follows each `value`, so a value that is read with an incorrect size changes it.
struct Text { TString value = "ab"; int tail = 7; };
struct LongText { TString value = TString('a', 300); int tail = 7; };
struct Texts { TString value[2] = {"ab", "c"}; int tail = 7; };
struct Strings { std::string value[2] = {"ab", "c"}; int tail = 7; };
struct CString { char *value = strdup("ab"); int tail = 7; };
struct Vectors { std::vector<int> value[2] = {{1}, {2, 3}}; int tail = 7; };
struct Points { Point value[2] = {{1, 2}, {3, 4}}; int tail = 7; };
struct Directions { TVector3 value[2] = {{1, 2, 3}, {4, 5, 6}}; int tail = 7; };
struct Grid { short value[2][2] = {{1, 2}, {3, 4}}; int tail = 7; };
struct StdArray { std::array<int, 2> value = {1, 2}; int tail = 7; };
struct Map { std::map<int, int> value = {{1, 2}, {3, 4}}; int tail = 7; };
struct Symmetric { TMatrixDSym value = create_symmetric<TMatrixDSym>(); int tail = 7; };
struct FloatSymmetric { TMatrixFSym value = create_symmetric<TMatrixFSym>(); int tail = 7; };
struct Matrix { TMatrixD value{2, 2, NUMBERS}; int tail = 7; };
struct Floats {
  int size = 2;
  float *value = create_pair<float>(1, 2); //[size]
  int tail = 7;
};
struct Chars {
  int size = 2;
  Char_t *value = create_pair<Char_t>(1, -1); //[size]
  int tail = 7;
};
struct Bytes {
  int size = 2;
  UChar_t *value = create_pair<UChar_t>(1, 255); //[size]
  int tail = 7;
};
struct Channels {
  int size = 2;
  float *value[2] = {create_pair<float>(1, 2), create_pair<float>(3, 4)}; //[size]
  int tail = 7;
};
struct NullFloats {
  int size = 1;
  float *value = nullptr; //[size]
  int tail = 7;
  int padding = 0;
};

#ifdef __ROOTCLING__
#pragma link C++ class std::vector<Text>+;
#pragma link C++ class std::vector<LongText>+;
#pragma link C++ class std::vector<Texts>+;
#pragma link C++ class std::vector<Strings>+;
#pragma link C++ class std::vector<CString>+;
#pragma link C++ class std::vector<Vectors>+;
#pragma link C++ class std::vector<Points>+;
#pragma link C++ class std::vector<Directions>+;
#pragma link C++ class std::vector<Grid>+;
#pragma link C++ class std::vector<StdArray>+;
#pragma link C++ class std::vector<Map>+;
#pragma link C++ class std::vector<Symmetric>+;
#pragma link C++ class std::vector<FloatSymmetric>+;
#pragma link C++ class std::vector<Matrix>+;
#pragma link C++ class std::vector<Floats>+;
#pragma link C++ class std::vector<Chars>+;
#pragma link C++ class std::vector<Bytes>+;
#pragma link C++ class std::vector<Channels>+;
#pragma link C++ class std::vector<NullFloats>+;
#pragma link C++ class std::vector<Point *>+;
#endif

template <class T, class Grow> void write_tree(TString name, int split_level, T *object, Grow grow) {
  TTree tree(name, "");
  tree.Branch("object", &object, 32000, split_level);
  for (int entry = 0; entry < 3; entry++) tree.Fill(), grow(*object);
  tree.Write();
}

template <class T> void write_class(TString name) {
  for (int level : {0, 99}) {
    write_tree(name + Form("_object_%d", level), level, new T, [](T &) {});
    write_tree(name + Form("_vector_%d", level), level, new std::vector<T>, [](auto &items) { items.emplace_back(); });
  }
}

#define WRITE_CLASS(T) write_class<T>(#T)

void members() {
  TFile file("members.root", "RECREATE", "", 209);
  WRITE_CLASS(Text), WRITE_CLASS(LongText), WRITE_CLASS(Texts), WRITE_CLASS(Strings), WRITE_CLASS(CString);
  WRITE_CLASS(Vectors), WRITE_CLASS(Points), WRITE_CLASS(Directions), WRITE_CLASS(Grid);
  WRITE_CLASS(StdArray), WRITE_CLASS(Map), WRITE_CLASS(Symmetric), WRITE_CLASS(FloatSymmetric), WRITE_CLASS(Matrix);
  WRITE_CLASS(Floats), WRITE_CLASS(Chars), WRITE_CLASS(Bytes), WRITE_CLASS(Channels), WRITE_CLASS(NullFloats);
  write_tree("matrix", 99, new TMatrixD(2, 2, NUMBERS), [](auto &) {});
  write_tree("vector", 99, new TVectorD(4, NUMBERS), [](auto &) {});
  write_tree("clones", 99, new TClonesArray("TNamed"), [](auto &items) { new (items[items.GetEntries()]) TNamed("ab", ""); });
  write_tree("pointers", 199, new std::vector<Point *>, [](auto &items) { items.push_back(new Point{1, 2}); });
  write_tree("label", 0, new TObjString("ab"), [](auto &) {});
  write_tree("named", 0, new TNamed("ab", "c"), [](auto &) {});
  TTree leaves("leaves", "");
  leaves.Branch("object", create_pair(1, 2), "value/I:value/I");
  leaves.Fill();
  leaves.Write();
}
